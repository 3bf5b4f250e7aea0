package tipfleet.storage.archive;

import static tipfleet.storage.archive.Archives.TIMEOUT;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import tipfleet.runtime.os.Folders;
import tipfleet.testing.CpuCost;

/** The processor time that S3 calls cost their caller, from a cold start. Run it on one core, with a replica's options. */
final class S3Benchmark {
    private S3Benchmark() {}

    public static void main(String[] args) throws Exception {
        Path folder = Files.createTempDirectory("s3-benchmark");
        byte[] large = new byte[20_000_000];
        new Random(1).nextBytes(large);
        Path file = Files.write(folder.resolve("large"), large);
        Checksum checksum = Checksum.of(file);
        byte[] part = new byte[1_000_000];
        try (Minio minio = new Minio(folder)) {
            ObjectStore[] opened = new ObjectStore[1];
            CpuCost.print("open, and first call", 1, _ -> {
                opened[0] = minio.location("benchmark").open();
                opened[0].put("part", part, TIMEOUT);
            });
            try (ObjectStore store = opened[0]) {
                for (int calls : new int[] {1000, 4000, 10_000, 10_000}) {
                    CpuCost.print("GET of 4 KiB", calls, call -> store.get("part", call % 200 * 4096L, 4096, TIMEOUT));
                }
                CpuCost.print("PUT of 1 MB", 100, _ -> store.put("part", part, TIMEOUT));
                CpuCost.print("PUT of 20 MB", 10, _ -> store.put("large", file, checksum, TIMEOUT));
                CpuCost.print("download of 20 MB", 10, _ -> store.download("large", folder.resolve("copy"), TIMEOUT));
            }
        } finally {
            Folders.delete(folder);
        }
    }
}
