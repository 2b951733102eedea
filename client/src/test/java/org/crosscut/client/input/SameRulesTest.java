package org.crosscut.client.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.crosscut.client.Failure;
import org.crosscut.ledger.BadBatch;
import org.crosscut.ledger.LocalLedger;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A file and a batch with the same text get the same verdict. A slash stands for a line's end, and
 * a tilde for the lack of one. An at sign is a sector of NULs.
 */
class SameRulesTest {
  private static final List<String> BANKS = List.of("a", "b");

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ,note    | a,1,b,2,7,x / a,1,b,2,2,500.25,                   | 3 | 7 fields
          ,note    | a,1,b,2,12,50,                                    | 2 | 7 fields
          ,note,x  | a,1,b,2,3,000,000,,                               | 2 | 9 fields
          ,note    | a,1,b,2,2,500.25 / a,1,b,2,7                      | 2 | one number
          ,note    | a,1,b,2,7,x / a,1,b,2,7,"odd / a,3,b,4,9,5 ft 2"  | 3 | 2 transfers
          ''       | a,1,b,2,7 / a,"1,b,2,7 / a,3,b,4,9 / a,5",b,6,1   | 3 | 3 transfers
          ''       | a,1,b,2,7 / a,1,b,null,7                          | 3 | missing id
          ''       | a,\\N,b,2,7                                       | 2 | missing id
          ''       | a,"NULL  ",b,2,7                                 | 2 | missing id
          ''       | a,################,b,2,7                          | 2 | missing id
          ,note    | a,1,b,2,7,x / a,1,b,2,7,re@nt                     | 3 | NUL bytes
          ''       | a,NaN,b,2,7                                       | 2 | missing id
          ''       | a,880.0,b,2,7                                     | 2 | stored as a number
          ''       | a,1,b,4.2e+17,7                                   | 2 | stored as a number
          ,CCY     | a,1,b,2,7,chf / a,1,b,2,7, / a,1,b,2,7,SEK        | 4 | in "SEK"
          ,Devise  | a,1,b,2,7,CHF / a,1,b,2,7,CHF / a,1,b,2,7,sek     | 4 | by column "Devise"
          ,x,y     | a,1,b,2,7,CHF,SEK                                 | 2 | any of "x", "y"
          ,Dr_Cr   | a,1,b,2,7,CR                                      | 2 | as a credit
          ,Art     | a,1,b,2,7,Soll / a,1,b,2,7,Haben                  | 3 | as a credit
          ,x       | a,1,b,2,7,DEBIT / a,1,b,2,7,FEE / a,1,b,2,7,CREDIT | 4 | as a credit
          ,x       | a,1,b,2,7,D / a,1,b,2,7,F / a,1,b,2,7,K           | 4 | as a credit
          ,Type    | a,1,b,2,7,POS / a,1,b,2,7,Credit                  | 3 | as a credit
          ,Dr_Cr   | a,1,b,2,7,D / a,1,b,2,7,Z                         | 3 | is no debit
          ,ccy     | a,1,b,2,7,NL91ABNA0417164300                      | 2 | no ISO 4217 code
          ,x       | a,1,b,2,7,EUR / a,1,b,2,7,JPY / a,1,b,2,7,CNH     | 3 | in "JPY"
          ,x       | a,1,b,2,7,EUR / a,1,b,2,7,BTC                     | 3 | no ISO 4217 code
          ,Devise  | a,1,b,2,7,EUR / a,1,b,2,7,autre                   | 3 | no ISO 4217 code
          ,ccy     | a,1,b,2,7,$ / a,1,b,2,7,¥                         | 3 | in "¥"
          ''       | a,880.0000000000,b,2,7                            | 2 | stored as a number
          memo,amount,note | a,1,b,2,Bills 11, 12,7.50,                | 2 | 8 fields
          memo,amount,note | a,1,b,2,x,1.00, / a,1,b,2,No. 1,2,3,7.50, | 3 | 9 fields
          memo,amount,note | a,1,b,2,A, 1,7.50, / a,1,b,2,B, 2,7.50,   | 2 | 8 fields
          memo,amount,note | a,1,b,2,x,1.00 / a,1,b,2,Bills 11, 12,7.50 | 3 | one text
          fee,amount,rest  | a,1,b,2,7.50,900.00                       | 2 | which is missing
          ,currency_cd | a,1,b,2,7,840 / a,1,b,2,7,978                 | 3 | in "EUR"
          ,CurrencyId | a,1,b,2,7,1 / a,1,b,2,7,2                      | 2 | no ISO 4217 code
          ,fee_currency,curr | a,1,b,2,7,EUR,USD / a,1,b,2,7,EUR,GBP   | 3 | by column "curr"
          ,account_currency,x | a,1,b,2,7,EUR,USD                      | 2 | any of
          ,fee,fee_ccy | a,1,b,2,7,1,EUR / a,1,b,2,700,9,JPY           | 2 | could be in "fee_ccy"
          ,fx_amt,fx_ccy | a,1,b,2,7,7.00,EUR / a,1,b,2,9,9,JPY        | 3 | in "JPY"
          ,x       | a,1,b,2,7,Dr. / a,1,b,2,7,Cr.                     | 3 | as a credit
          ,x       | a,1,b,2,7,D / a,1,b,2,7,C / a,1,b,2,7,RD / a,1,b,2,7,RC | 3 | as a credit
          ,x       | a,1,b,2,7,D / a,1,b,2,7,RD                        | 3 | is no debit
          ,type    | a,1,b,2,7,CR                                      | 2 | as a credit
          ,is_credit | a,1,b,2,7,false / a,1,b,2,7,true                | 3 | as a credit
          ,Debit   | a,1,b,2,7,Y / a,1,b,2,7,N                         | 3 | as a credit
          ,D/H     | a,1,b,2,7,D / a,1,b,2,7,H                         | 3 | as a credit
          ,I/O     | a,1,b,2,7,O / a,1,b,2,7,I                         | 3 | as a credit
          ,pay_in_currency | a,1,b,2,7,RUB / a,1,b,2,7,TRY             | 3 | in "TRY"
          ,is_credit | a,1,b,2,7,0.0 / a,1,b,2,7,1.0                   | 3 | as a credit
          ,is_debit | a,1,b,2,7,X / a,1,b,2,7,                         | 3 | as a credit
          ,Soll/Haben-Kennzeichen | a,1,b,2,7,H                        | 2 | as a credit
          ,Debit_Credit_Ind_Cd | a,1,b,2,7,CR                          | 2 | as a credit
          ,x       | a,1,b,2,7,- / a,1,b,2,7,+                         | 3 | as a credit
          ,x       | a,1,b,2,7,Withdrawal / a,1,b,2,7,Deposit          | 3 | as a credit
          ,flow    | a,1,b,2,7,incoming                                | 2 | as a credit
          ,x       | a,1,b,2,7,Inbound                                 | 2 | as a credit
          ,type    | a,1,b,2,7,Withdrawal / a,1,b,2,7,Transfer / a,1,b,2,7,Deposit | 4 | as a credit
          ,status  | a,1,b,2,7,Sent / a,1,b,2,7,Received               | 3 | does not plainly say
          ,status  | a,1,b,2,7,C                                       | 2 | does not plainly say
          ,State   | a,1,b,2,7,COMPLETED / a,1,b,2,7,REVERTED          | 3 | does not plainly say
          ,status  | a,1,b,2,7,booked / a,1,b,2,7,                     | 3 | does not plainly say
          ,reversed | a,1,b,2,7,false / a,1,b,2,7,true                 | 3 | reversed:true
          ,txn_id  | a,1,b,2,7,T1 / a,1,b,2,7,                         | 3 | names no transfer
          ,uetr    | a,1,b,2,7,NOTPROVIDED                             | 2 | names no transfer
          ,tx_id   | a,1,b,2,7,1.23457E+11                             | 2 | stored as a number
          ,tx_id,version | a,1,b,2,7,T1,v2                             | 2 | neither a whole number
          ,booked_at | a,1,b,2,7,03/04/2027                            | 2 | several readings
          ,booking_date | a,1,b,2,7,2027-02-30                         | 2 | is no date
          ,booking_date | a,1,b,2,7,9999-12-31                         | 2 | not between the years
          ,flow    | a,1,b,2,7,IN / a,1,b,2,7,IN                       | 2 | as a credit
          ,in_out  | a,1,b,2,7,I                                       | 2 | as a credit
          ,payment_direction | a,1,b,2,7,in / a,1,b,2,7,internal       | 2 | as a credit
          ,txn_dr_cr | a,1,b,2,7,C                                     | 2 | as a credit
          ,flow    | a,1,b,2,7,outflow / a,1,b,2,7,inflow              | 3 | as a credit
          ,type    | a,1,b,2,7,Sent / a,1,b,2,7,Received               | 3 | as a credit
          ,Buchungsart | a,1,b,2,7,Belastung / a,1,b,2,7,Gutschrift    | 3 | as a credit
          ,in_out  | a,1,b,2,7,O / a,1,b,2,7,T / a,1,b,2,7,I           | 4 | as a credit
          ,DB/CR   | a,1,b,2,7,CR                                      | 2 | as a credit
          ,Cdt/Dbt | a,1,b,2,7,C                                       | 2 | as a credit
          ,cr_dr_marker | a,1,b,2,7,CR                                 | 2 | as a credit
          ,txn_dc  | a,1,b,2,7,C                                       | 2 | as a credit
          ,sign    | a,1,b,2,7,+                                       | 2 | as a credit
          ,Döviz   | a,1,b,2,7,TRY / a,1,b,2,7,RUB                     | 3 | in "RUB"
          ,note    | a,1,b,2,7.50,x / a,1,b,2,12~                      | 3 | cut short
          """)
  void bothRefuse(String columns, String rows, int line, String cause) throws IOException {
    String text = text(columns, rows);
    InputFile file = file(text);
    try (LocalLedger ledger = new LocalLedger(folder, BANKS, 0)) {
      for (Exception refusal :
          List.of(
              assertThrows(Failure.class, () -> file.read(_ -> {})),
              assertThrows(BadBatch.class, () -> ledger.addCsv(text.getBytes(UTF_8))))) {
        String message = String.valueOf(refusal.getMessage());
        assertTrue(message.contains("line " + line + ": ") && message.contains(cause), message);
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ,note    | a,1,b,2,7,rent, / a,1,b,2,7.50,120,
          ,balance | a,1,b,2,2,500.25 / a,1,b,2,7,493.25
          ,note    | a,1,b,2,7,"Flat 2, Hill Road, Ely / thanks, 12" / a,1,b,2,7,
          ''       | a,nullah,b,12.05,7 / a,5e10,b,0,7
          ,note    | a,1,b,2,7,ALL / a,1,b,2,7,TOP
          ,note    | a,1,b,2,7,USD / a,1,b,2,7,EUR / a,1,b,2,7,rent
          ,code    | a,1,b,2,7,978 / a,1,b,2,7,840
          ,ccy,fee | a,1,b,2,7,EUR,USD / a,1,b,2,7,€,GBP
          ,ccy     | a,1,b,2,7,ＪＰＹ / a,1,b,2,7,jpy / a,1,b,2,7,392
          ,status  | a,1,b,2,7,Settled / a,1,b,2,7,ACSC
          ,pending | a,1,b,2,7,false / a,1,b,2,7,
          ,version | a,1,b,2,7,v2
          ,title   | a,1,b,2,7,Dr. / a,1,b,2,7,
          ,ccy     | a,1,b,2,7,36 / a,1,b,2,7,AUD
          ,dc      | a,1,b,2,7,D
          ,dc      | a,1,b,2,7,D / a,1,b,2,-7,D
          ,grade   | a,1,b,2,7,A / a,1,b,2,7,B / a,1,b,2,7,C / a,1,b,2,7,D
          ,memo    | a,1,b,2,7,rent / a,1,b,2,7,credit
          ,memo    | a,1,b,2,7,credit
          ,card_funding | a,1,b,2,7,credit
          ,payee_name | a,1,b,2,7,Haber
          ,flow    | a,1,b,2,7,outgoing
          ,flow    | a,1,b,2,7,checkout / a,1,b,2,7,-
          ,payment_direction | a,1,b,2,7,out / a,1,b,2,7,internal
          ,workflow | a,1,b,2,7,C
          ,country_cd | a,1,b,2,7,CR
          ,recur   | a,1,b,2,7,12 / a,1,b,2,7,52
          ,original_amt,original_currency | a,1,b,2,7,8,USD / a,1,b,2,7,6,GBP / a,1,b,2,7,,
          ,from_currency,to_currency | a,1,b,2,7,EUR,EUR
          ,currency_rate | a,1,b,2,7,36 / a,1,b,2,7,840
          ,Valuta  | a,1,b,2,7,2027-01-04 / a,1,b,2,7,2027-01-05
          ,title   | a,1,b,2,7,Dr. / a,1,b,2,7,Ms.
          ,residence | a,1,b,2,7,IN / a,1,b,2,7,CR
          ,is_credit | a,1,b,2,7,false
          ,is_debit | a,1,b,2,7,
          ,priority | a,1,b,2,7,D / a,1,b,2,7,H
          ,payee_type | a,1,b,2,7,I / a,1,b,2,7,O
          ,type    | a,1,b,2,7,I / a,1,b,2,7,I
          ,is_foreign_currency | a,1,b,2,7,true / a,1,b,2,7,false
          amount,amount_in_base_currency | a,1,b,2,7,6.50 / a,1,b,2,8,7.20
          ,credit  | a,1,b,2,7,1 / a,1,b,2,7,250.00
          ,ccy     | a,1,b,2,7,R$ / a,1,b,2,7,BRL
          ,note    | a,1,b,2,7.50 / a,1,b,2,7,x~
          memo,amount,rest | a,1,b,2,x,7.50,900.00, / a,1,b,2,y,8.50,891.50,
          memo,amount,note | a,1,b,2,x,7.50 / a,1,b,2,y,8,z
          """)
  void bothAccept(String columns, String rows) throws IOException {
    String text = text(columns, rows);
    long transfers = text.lines().filter(line -> line.startsWith("a,")).count();
    assertEquals(transfers, file(text).read(_ -> {}).rows());
    try (LocalLedger ledger = new LocalLedger(folder, BANKS, 0)) {
      assertEquals(transfers, ledger.addCsv(text.getBytes(UTF_8)).owned());
    }
  }

  private static String text(String columns, String rows) {
    String header =
        columns.contains("amount")
            ? PlainLines.HEADER.replace("amount", columns)
            : PlainLines.HEADER + columns;
    return (header + "\n" + rows.replace(" / ", "\n") + "\n")
        .replace("~\n", "")
        .replace("@", "\0".repeat(512));
  }

  private InputFile file(String text) throws IOException {
    Path path = Files.writeString(folder.resolve("all.csv"), text);
    return TransferInput.open(path, InputOptions.DEFAULT, BANKS).files().getFirst();
  }
}
