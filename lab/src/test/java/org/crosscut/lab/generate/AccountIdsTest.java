package org.crosscut.lab.generate;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.math.BigInteger;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class AccountIdsTest {
  @Property(seed = "1")
  void anIdGivesBackItsAccount(
      @ForAll AccountIds ids, @ForAll @IntRange(max = 63) int bank, @ForAll @IntRange int account) {
    assertEquals(account, ids.account(ids.name(bank, account)));
  }

  @Property(seed = "2")
  void ibansPassTheirCheck(@ForAll @IntRange(max = 63) int bank, @ForAll @IntRange int account) {
    String iban = AccountIds.IBAN.name(bank, account);
    BigInteger rearranged = new BigInteger(iban.substring(4) + "1314" + iban.substring(2, 4));
    assertEquals(22, iban.length());
    assertEquals(BigInteger.ONE, rearranged.mod(BigInteger.valueOf(97)));
  }
}
