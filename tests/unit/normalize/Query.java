import htsjdk.samtools.*;
import htsjdk.tribble.index.IndexFactory;
import htsjdk.tribble.index.IndexFactory.IndexType;
import htsjdk.variant.variantcontext.writer.*;
import htsjdk.variant.vcf.*;
import java.io.File;
import java.nio.file.*;

/** With the argument "write", converts x.vcf and x.sam to indexed files. Otherwise prints their records in regions. */
public class Query {
    static final File GENOME = new File("genome.fa");

    public static void main(String[] arguments) throws Exception {
        if (arguments[0].equals("write")) {
            writeFiles();
            return;
        }
        for (String name : new String[] {"linear.vcf", "tree.vcf", "x.vcf.gz", "x.bam", "x.cram"}) {
            var variants = name.contains("vcf") ? new VCFFileReader(new File(name), true) : null;
            var reads = variants == null ? openReads(name) : null;
            for (String region : arguments) {
                String[] parts = (region + ":1-999999").split("[:-]");
                int start = Integer.parseInt(parts[1]), end = Integer.parseInt(parts[2]);
                long hash = 0;
                try (var records = reads == null ? variants.query(parts[0], start, end)
                                                 : reads.queryOverlapping(parts[0], start, end)) {
                    while (records.hasNext()) hash = 31 * hash + records.next().getStart();
                }
                System.out.println(name + " " + region + " " + hash);
            }
        }
    }

    static SamReader openReads(String name) {
        return SamReaderFactory.makeDefault().referenceSequence(GENOME).open(new File(name));
    }

    static void writeFiles() throws Exception {
        for (String name : new String[] {"linear.vcf", "tree.vcf"}) {
            File file = Files.copy(Path.of("x.vcf"), Path.of(name)).toFile();
            IndexType type = name.equals("tree.vcf") ? IndexType.INTERVAL_TREE : IndexType.LINEAR;
            IndexFactory.createIndex(file, new VCFCodec(), type).writeBasedOnFeatureFile(file);
        }
        try (var reader = new VCFFileReader(new File("x.vcf"), false);
             var writer = new VariantContextWriterBuilder().setOutputFile("x.vcf.gz")
                 .setReferenceDictionary(reader.getFileHeader().getSequenceDictionary()).build()) {
            writer.writeHeader(reader.getFileHeader());
            reader.forEach(writer::add);
        }
        for (String name : new String[] {"x.bam", "x.cram"}) {
            var factory = new SAMFileWriterFactory().setCreateIndex(true).setCreateMd5File(true);
            try (var reader = openReads("x.sam");
                 var writer = factory.makeWriter(reader.getFileHeader(), true, new File(name), GENOME)) {
                reader.forEach(writer::addAlignment);
            }
        }
    }
}
