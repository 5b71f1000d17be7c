package hometree.index;

import static hometree.codec.BodyCodec.parseDevice;

import hometree.codec.BodyCodec;
import hometree.codec.ZoneOffsets;
import hometree.model.Body;
import hometree.model.DeviceId;
import hometree.model.Fields;
import hometree.model.HouseholdZone;
import hometree.model.Id;
import hometree.model.Member;
import hometree.model.Presence;
import hometree.model.RecordKey;
import hometree.model.RecordType;
import hometree.model.Volume;
import java.time.LocalDate;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The winners of the records that describe the household. Maps and sets iterate in key order.
 *
 * @param members every device ever enrolled, retired ones included
 * @param volumes every volume that is not deleted, retired ones included
 * @param timeZone the zone in which mtimes become dates; UTC until one is set
 * @param referenceDate "today" for relative rules: the second-latest date that active devices have
 *     published, so that one wrong clock cannot advance it. It stays at a date that it has reached
 *     while any clock agrees
 */
public record Household(
    Map<DeviceId, Member> members,
    Map<DeviceId, Presence> presences,
    Set<DeviceId> retiredDevices,
    Map<Id, Volume> volumes,
    Set<Id> retiredVolumes,
    HouseholdZone timeZone,
    LocalDate referenceDate) {

  /** Returns whether {@code device} is enrolled and not retired. */
  public boolean isActive(DeviceId device) {
    return members.containsKey(device) && !retiredDevices.contains(device);
  }

  public List<Member> getActiveMembers() {
    return members.values().stream().filter(member -> isActive(member.id())).toList();
  }

  /** Returns the name of {@code device}, or its ID while its member record has not arrived. */
  public String getDeviceName(DeviceId device) {
    Member member = members.get(device);
    return member == null ? device.toString() : member.name();
  }

  static Household readFrom(ReplicaSnapshot snapshot) {
    RecordTable table = snapshot.getTable();
    Map<String, Body> properties = new TreeMap<>();
    snapshot.forEachProperty(
        RecordTable.HOUSEHOLD_RECORD,
        row -> {
          String field = table.getField(table.getRecord(row));
          // Removed patterns, revoked clients and replaced authorities are unlimited in number.
          if (!field.startsWith(Fields.CLUTTER_PREFIX)
              && !field.startsWith(Fields.STATEMENT_PREFIX)
              && !field.startsWith(Fields.ORPHAN_PREFIX)
              && !field.startsWith(Fields.LAN_PREFIX)
              && !field.startsWith(Fields.AUTHORITY_PREFIX)) {
            properties.put(field, table.readWinner(row).body());
          }
        });
    Map<DeviceId, Member> members = new TreeMap<>();
    Map<DeviceId, Presence> presences = new TreeMap<>();
    Set<DeviceId> retiredDevices = new TreeSet<>();
    properties.forEach((field, body) -> {
      if (field.startsWith(Fields.RETIRED_PREFIX)) {
        if (!body.decodeText().equals(Fields.REINSTATED)) {
          retiredDevices.add(parseDevice(field));
        }
      } else if (field.startsWith(Fields.MEMBER_PREFIX) && !body.deleted()) {
        members.put(parseDevice(field), BodyCodec.decodeMember(parseDevice(field), body));
      } else if (field.startsWith(Fields.PRESENCE_PREFIX) && !body.deleted()) {
        presences.put(parseDevice(field), BodyCodec.decodePresence(body));
      }
    });
    Map<Id, Volume> volumes = new TreeMap<>();
    Set<Id> retiredVolumes = new TreeSet<>();
    snapshot.forEachChild(
        RecordTable.HOUSEHOLD_RECORD,
        row -> {
          if (table.getType(row) == RecordType.VOLUME) {
            Id id = table.getRecordId(table.getRecord(row));
            volumes.put(id, BodyCodec.decodeVolume(table.readWinner(row).body()));
            int retirement = snapshot.findRow(new RecordKey(id, Fields.RETIRED));
            if (retirement != RecordTable.NONE && snapshot.isLive(retirement)) {
              retiredVolumes.add(id);
            }
          }
        });
    return new Household(
        Collections.unmodifiableMap(members),
        Collections.unmodifiableMap(presences),
        Collections.unmodifiableSet(retiredDevices),
        Collections.unmodifiableMap(volumes),
        Collections.unmodifiableSet(retiredVolumes),
        ZoneOffsets.resolveZone(
            properties.get(Fields.TIME_ZONE), properties.get(Fields.ZONE_OFFSETS)),
        computeReferenceDate(presences, retiredDevices, properties.get(Fields.REACHED_DATE)));
  }

  private static LocalDate computeReferenceDate(
      Map<DeviceId, Presence> presences, Set<DeviceId> retiredDevices, @Nullable Body reached) {
    List<LocalDate> latestDates =
        presences.entrySet().stream()
            .filter(entry -> !retiredDevices.contains(entry.getKey()))
            .map(entry -> entry.getValue().date())
            .sorted(Comparator.reverseOrder())
            .limit(2)
            .toList();
    if (latestDates.isEmpty()) {
      return LocalDate.EPOCH;
    }
    LocalDate reachedDate = reached == null ? LocalDate.MIN : BodyCodec.decodeDate(reached);
    return Collections.max(
        List.of(
            latestDates.getLast(), Collections.min(List.of(reachedDate, latestDates.getFirst()))));
  }
}
