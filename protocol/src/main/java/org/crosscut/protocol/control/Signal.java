package org.crosscut.protocol.control;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;

/** A control message between sites. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "is")
@JsonSubTypes({
  @JsonSubTypes.Type(Directive.class),
  @JsonSubTypes.Type(Report.class),
  @JsonSubTypes.Type(Signal.Ping.class)
})
public sealed interface Signal permits Directive, Report, Signal.Ping {
  /** From bank to bank, so that a broken link between two of them shows. */
  record Ping() implements Signal {}
}
