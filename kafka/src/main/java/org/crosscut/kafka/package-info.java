/**
 * Saves a Kafka topic's transfers at a bank, each once.
 *
 * <p>The bank saves each batch together with the offsets that it spans, and only if they follow the
 * saved ones. So the bank alone says where a partition goes on, and the consumer group merely
 * shares out the work.
 *
 * <p>{@link org.crosscut.kafka.TopicFeed} polls the {@code Topic} and follows the {@code Bank}'s
 * offsets. A {@code Saver} for each partition has a {@code RecordReader} make an {@code Item} of
 * each record, sends them as {@code Batch}es, and gives the refused ones to {@code DeadLetters}.
 * {@link org.crosscut.kafka.Tally} counts, and {@link org.crosscut.kafka.MetricsServer} shows that.
 */
@NullMarked
package org.crosscut.kafka;

import org.jspecify.annotations.NullMarked;
