package org.crosscut.ledger.rows;

import java.util.Set;

/**
 * Cooperative and savings banks reach SWIFT through a central bank, and have its BIC with a branch
 * code of their own. Nothing in a BIC shows that, so the groups are listed.
 */
final class BicGroups {
  private static final Set<String> SHARED =
      Set.of(
          """
          GENODEF1 GENODED1 GENODEM1 GENODES1 GENODE51 GENODE61
          BRLADE21 BYLADEM1 HELADEF1 MALADE51 NOLADE21 SALADE51 SOLADES1 WELADED1
          RLBBAT2E RLNWATW1 RLNWATWW RVSAAT2S RVVGAT2B RZKTAT2K RZOOAT2L RZSTAT2G RZTIAT22 VBOEATWW
          CCRTIT21 CCRTIT2T ICRAITR1 ICRAITRR RZSBIT21
          BCOEESMM CCRIES2A CECAESMM
          AGRIFRP1 AGRIFRPP CCBPFRPP CEPAFRPP CMBRFR2B CMCIFRP1 NATXFRPP
          CMCIBEB1
          GBWCPLPP POLUPLPR
          RAIFCH22 RBABCH22
          """
              .split("\\s+"));

  private BicGroups() {}

  /** Whether several banks have these first eight characters. */
  static boolean isShared(String institution) {
    return SHARED.contains(institution);
  }
}
