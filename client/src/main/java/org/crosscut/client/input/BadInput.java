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
          case SIGN ->
              " Use --credits signed if, and only if, debits have a minus and credits are incoming. If the amounts mean just what they say, add --columns direction=.";
          case CURRENCIES ->
              " Give each currency's worth, as in --rates EUR=1,USD=0.92, and its column, if that"
                  + " has another name, with --columns currency=NAME.";
          case CREDIT ->
              " Say what credits are with --credits incoming, reversals or payments, or leave them"
                  + " out with --skip credits. If that is already said, name the column with"
                  + " --columns direction=NAME. If it marks something else, add --columns direction=.";
        };
    return misread.getMessage() + "." + remedy;
  }
}
