package hometree.harness.bench.scenario;

import com.fasterxml.jackson.databind.node.ObjectNode;
import hometree.harness.bench.clients.ClientScenario;
import hometree.harness.bench.household.BenchContext;
import java.util.Locale;

/** The benchmark scenarios, named after the target or promise that they measure. */
public enum Scenario {
  T1,
  T2,
  T3,
  T4,
  T5,
  T6,
  T7,
  T8,
  T9,
  T10,
  T11,
  OVERLOAD,
  T12,
  T13,
  T14,
  T15,
  P4,
  CLIENTS;

  /** Runs all rounds and returns the figures. The household is idle before and after. */
  public ObjectNode runRounds(BenchContext context) {
    return switch (this) {
      case T1 -> new ReconnectionScenarios(context).measureHousehold();
      case T2 -> new ReconnectionScenarios(context).measureOnePeer();
      case T3 -> new ReconnectionScenarios(context).measureSlowLinks();
      case T4 -> new NewPhoneScenario(context).runRounds();
      case T5 -> FirstCrawlScenario.measureCrawl(context);
      case T6 -> LatencyScenarios.measureListings(context);
      case T7 -> new NewRuleScenario(context).runRounds();
      case T8 -> LatencyScenarios.measureEditVisibility(context);
      case T9 -> ScanScenario.runRounds(context);
      case T10 -> RestartScenario.runRounds(context);
      case T11 -> FootprintScenario.measurePhone(context);
      case OVERLOAD -> new OverloadScenario(context).runRounds();
      case T12 -> new RemoteReadScenario(context).runRounds();
      case T13 -> new ReconnectionFaultScenario(context).runRounds();
      case T14 -> AgeingScenario.measureAgeing(context);
      case T15 -> new ManyHouseholdsScenario(context).runRounds();
      case P4 -> new RestoredPhoneScenario(context).runRounds();
      case CLIENTS -> new ClientScenario(context).runRounds();
    };
  }

  /** Returns whether the scenario limits links, which needs network namespaces. */
  public boolean limitsLinks() {
    return this == T3 || this == T4 || this == T5 || this == T12 || this == P4;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
