/**
 * Saves a Kafka topic's transfers at a bank, each once.
 *
 * <p>The bank saves each batch together with the offsets that it spans, and only if they follow the
 * saved ones. So the bank alone says where a partition goes on, and the consumer group merely
 * shares out the work.
 *
 * <p>{@link org.crosscut.kafka.TopicFeed} takes a {@code Pump}'s steps through outages. In each,
 * the {@code Fetcher} reads the partitions that the {@code Group} gives it, and the {@code History}
 * proves that the records follow the {@code Bank}'s {@code Position}s. The {@code Saver} has a
 * {@code RecordReader} make an {@code Item} of each record, sends them as {@code Batch}es, and
 * gives the refused ones to {@code DeadLetters}. Those and the {@code Trail}s outlast a restore of
 * the bank. {@link org.crosscut.kafka.Tally} counts, and {@link org.crosscut.kafka.MetricsServer}
 * shows that.
 */
@NullMarked
package org.crosscut.kafka;

import org.jspecify.annotations.NullMarked;
