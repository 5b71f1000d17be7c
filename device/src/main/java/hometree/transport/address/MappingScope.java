package hometree.transport.address;

/** The ports that are mapped on the router. Ordinals are stored. */
public enum MappingScope {
  OFF,
  PEERS,
  /** Also the port of the LAN listener. */
  PEERS_AND_PHONES
}
