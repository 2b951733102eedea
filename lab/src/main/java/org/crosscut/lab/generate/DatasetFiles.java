package org.crosscut.lab.generate;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.crosscut.base.Parallel;

/** A dataset as the CSV that each bank would see. */
public final class DatasetFiles {
  private static final int ACCOUNTS_PER_CHUNK = 50_000;

  private DatasetFiles() {}

  /** Writes every bank's file into {@code folder}, and the truth beside it. */
  public static void write(Dataset dataset, Path folder, boolean mirrors) throws IOException {
    write(dataset, folder, mirrors, AccountIds.NUMBERS);
  }

  public static void write(Dataset dataset, Path folder, boolean mirrors, AccountIds ids)
      throws IOException {
    writeBanks(dataset, IntStream.range(0, dataset.banks()).toArray(), folder, mirrors, ids);
    writeTruth(dataset, truthFile(folder), ids);
  }

  /** FOLDER.truth.csv: inside the folder it would be read as a bank. */
  public static Path truthFile(Path folder) {
    Path absolute = folder.toAbsolutePath().normalize();
    return absolute.resolveSibling(absolute.getFileName() + ".truth.csv");
  }

  /** Writes these banks' files only. Machines that each write one agree on every shared row. */
  public static void writeBanks(
      Dataset dataset, int[] banks, Path folder, boolean mirrors, AccountIds ids)
      throws IOException {
    Files.createDirectories(folder);
    List<Path> files =
        Arrays.stream(banks)
            .mapToObj(bank -> folder.resolve(dataset.bankNames().get(bank) + ".csv"))
            .toList();
    writeInOrder(
        files,
        CsvRows.TRANSFER_HEADER,
        dataset.chunks(),
        chunk -> rows(dataset, chunk, banks, mirrors, ids, ""));
  }

  /** What one bank sees of one chunk, with the header: a body for {@code POST /v1/transfers}. */
  public static byte[] batch(Dataset dataset, int chunk, int bank, boolean mirrors) {
    return rows(
            dataset, chunk, new int[] {bank}, mirrors, AccountIds.NUMBERS, CsvRows.TRANSFER_HEADER)
        .getFirst();
  }

  /** With churn it has the accounts of earlier nights too. */
  private static void writeTruth(Dataset dataset, Path file, AccountIds ids) throws IOException {
    writeInOrder(
        List.of(file),
        "bank,account,cluster,ring,shape\n",
        Math.ceilDiv(dataset.accounts(), ACCOUNTS_PER_CHUNK),
        chunk -> {
          CsvRows rows = new CsvRows(ids);
          int first = chunk * ACCOUNTS_PER_CHUNK;
          int end = first + Math.min(ACCOUNTS_PER_CHUNK, dataset.accounts() - first);
          for (int account = first; account < end; account++) {
            int cluster = dataset.clusterOf().applyAsInt(account);
            RingShape shape = dataset.rings().get(cluster);
            for (long serial = account;
                serial <= dataset.serial(account);
                serial += dataset.accounts()) {
              rows.account(dataset.bank(account), serial);
              rows.text(cluster + (shape == null ? ",0,\n" : ",1," + shape + "\n"));
            }
          }
          return List.of(rows.toBytes());
        });
  }

  private static List<byte[]> rows(
      Dataset dataset, int chunk, int[] banks, boolean mirrors, AccountIds ids, String header) {
    Batches batches = new Batches(dataset, ids, banks, mirrors, header, Batches.Further.NONE);
    dataset.transfers(chunk, batches);
    return batches.take().stream().map(Batches.Batch::csv).toList();
  }

  /** Makes a few chunks at once and appends them in order, so memory stays small. */
  private static void writeInOrder(
      List<Path> files, String header, int chunks, IntFunction<List<byte[]>> partOfEachFile)
      throws IOException {
    for (Path file : files) {
      Files.writeString(file, header);
    }
    int wave = 2 * Parallel.threads();
    for (int done = 0; done < chunks; done += wave) {
      int first = done;
      List<List<byte[]>> parts =
          Parallel.map(Math.min(wave, chunks - first), at -> partOfEachFile.apply(first + at));
      Parallel.forEach(
          files.size(), file -> parts.forEach(part -> append(files.get(file), part.get(file))));
    }
  }

  private static void append(Path file, byte[] bytes) {
    try {
      Files.write(file, bytes, StandardOpenOption.APPEND);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
