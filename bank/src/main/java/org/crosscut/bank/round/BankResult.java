package org.crosscut.bank.round;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a bank must store before the hub may publish the round.
 *
 * @param labelTable an encoded {@code LabelTable} of the bank's own accounts, in pieces
 * @param auditPseudonyms encoded {@code AuditPseudonyms}, if the round is audited
 */
public record BankResult(List<byte[]> labelTable, byte @Nullable [] auditPseudonyms) {}
