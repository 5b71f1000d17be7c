package hometree.model;

import java.time.LocalDate;
import java.util.List;

/**
 * What a device last published about itself.
 *
 * @param addresses where it accepts peer connections, each as {@code HOST:PORT}
 * @param date the date on its clock, in the household's time zone
 */
public record Presence(List<String> addresses, LocalDate date) {}
