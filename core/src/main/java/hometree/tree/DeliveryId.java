package hometree.tree;

import java.util.UUID;

/**
 * Identifies a {@link Delivery}.
 *
 * @param sequence positive, and greater than that of every earlier edit of the same queue
 */
public record DeliveryId(UUID queueId, long sequence) {}
