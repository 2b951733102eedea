package org.crosscut.client.input;

import org.crosscut.ledger.rows.Misread;

/** A reason to refuse a file. {@link InputFile} adds the file's name and the place. */
final class BadInput extends RuntimeException {
  private static final long serialVersionUID = 1;

  BadInput(String reason) {
    super(reason);
  }

  /** The objection, followed by the options that settle it. */
  static String explain(Misread misread) {
    String remedy =
        switch (misread.doubt()) {
          case SHAPE -> "";
          case PLACEHOLDER ->
              " Leave such rows out with --skip placeholders, or take ids as they are with"
                  + " --literal-ids.";
          case DAMAGED_ID ->
              " Save the column as text, or take ids as they are with --literal-ids.";
          case CURRENCY_COLUMN ->
              " Say which column has it with --columns currency=NAME, or that none does with --columns currency=.";
          case NO_CURRENCY ->
              " Give its worth with --rates NAME=RATE, or say with --columns currency= that no column names the currency.";
          case ENCODING -> " Name the file's encoding, as in --encoding windows-1252.";
          case CURRENCIES ->
              " Give each currency's worth, as in --rates EUR=1,USD=0.92, and its column, if that"
                  + " has another name, with --columns currency=NAME.";
        };
    return misread.getMessage() + "." + remedy;
  }
}
