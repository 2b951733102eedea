package org.crosscut.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.crosscut.kafka.OnABroker.json;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.crosscut.ledger.Terms.Unchecked;
import org.crosscut.ledger.rows.Profile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which nested fields are asked about, and which records share a batch. */
class RecordReaderTest {
  private static RecordReader reader(String profile) {
    Profile declared = Profile.parse(profile.replace('\'', '"'));
    var reading =
        new FeedSettings.Reading("default", declared, null, List.of(), false, Unchecked.REFUSE);
    return new RecordReader(Rules.of(Profile.NONE, reading, List.of("a", "b")), reading, "a");
  }

  private static Item read(RecordReader reader, String value) {
    byte[] bytes = value.replace('\'', '"').getBytes(UTF_8);
    return reader.read(new ConsumerRecord<>("t", 0, 0, new byte[0], bytes));
  }

  private static Item read(String profile, String value) {
    Item item = read(reader(profile), value);
    assertNull(item.problem);
    return item;
  }

  private static Batch batch(String profile, String... values) {
    return new Batch(Stream.of(values).map(value -> read(profile, value)).toList(), 100);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'transaction':{'id':'1'}",
        "'meta':{'txn':{'id':'1'}}",
        "'refs':{'uetr':'1'}",
        "'payment':{'status':'declined'}",
        "'payment':{'status':'odd'}",
        "'status':'success','payment':{'status':'declined'}",
        "'meta':{'status':'failed'}",
        "'flags':{'pending':true}",
        "'transaction':{'currency':'JPY'}",
        "'details':{'currency_cd':'JPY'}",
        "'booking':{'date':'2027-01-04'}",
        "'entry':{'direction':'credit'}",
        "'tx_id':'1','cdc':{'op':'delete'}"
      })
  void aNestedFieldThatMayBeThePaymentsIsAskedAbout(String more) {
    assertNotNull(read("{}", json("'amount':1," + more)).question);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'tx_id':'1','transaction':{'id':'2'}",
        "'transaction':{'id':null}",
        "'customer':{'id':'1','status':'pending','currency':'USD'}",
        "'location':{'state':'CA'}",
        "'payment':{'status':'booked'}",
        "'status':'booked','settlement':{'status':'pending'}",
        "'flags':{'pending':false}",
        "'currency':'EUR','account':{'currency':'USD'}",
        "'fee':{'amount':1,'currency':'USD'}",
        "'tx_id':'1','source':{'version':'2.5'}",
        "'items':[{'status':'failed'}]"
      })
  void otherNestedFieldsStopNoFeed(String more) {
    assertNull(read("{}", json("'amount':1," + more)).question);
  }

  @Test
  void anUndeclaredStatusIsNoticedAfterARecordThatPassed() {
    RecordReader reader = reader("{}");
    assertNull(read(reader, json("'amount':1,'stage':'booked'")).problem);
    assertNotNull(read(reader, json("'amount':1,'stage':'declined'")).problem);
  }

  @Test
  void aChangeEventsOwnFieldsAreNotThoseOfItsRow() {
    String profile =
        "{'row_key':'after.id','columns':{'from_bank':'after.b','from_account':'after.x','to_bank':'after.c','to_account':'after.y','amount':'after.sum'}}";
    String event =
        "{'op':'c','transaction':{'id':'7'},'before':{'pending':true},'source':{'lsn':5},'after':{'id':1,'b':'a','x':1,'c':'a','y':2,'sum':3%s}}";
    assertNull(read(profile, event.formatted("")).question);
    assertNotNull(read(profile, event.formatted(",'transaction_id':'1'")).question);
  }

  @Test
  void recordsShareABatchWhateverTheirOrderSpellingAndOptionalFields() {
    Batch batch =
        batch(
            "{}",
            json("'amount':1,'tx_id':'1'"),
            "{'uetr':'2','amount':2,'toBank':'b','toAccount':'y','fromBank':'a','fromAccount':'x'}",
            json("'booked_at':'2027-01-04','amount':3,'tx_id':'3','pending':false"));
    assertEquals(
        """
        from_bank,from_account,to_bank,to_account,amount,tx_id,booked_at,pending
        a,x,a,y,1,1,,
        a,x,b,y,2,2,,
        a,x,a,y,3,3,2027-01-04,false
        """,
        new String(batch.csv, UTF_8));
  }

  @Test
  void recordsShareNoBatchIfAnEmptyCellWouldChangeOne() {
    assertEquals(1, batch("{}", json("'amount':1"), json("'amount':1,'tx_id':'1'")).rows.size());
    assertEquals(
        1, batch("{}", json("'amount':1"), json("'amount':1,'status':'paid'")).rows.size());
    String pending = "'amount':1,'pending':'y'";
    assertEquals(
        1,
        batch("{'statuses':{'y':'payment'}}", json(pending), json(pending + ",'failed':false"))
            .rows
            .size());
  }
}
