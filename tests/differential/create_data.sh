# Creates data/, whose entries the scripts name in `data`, and data.tar, which holds the same entries.
# DATA_PROGRAMS in cases.py lists the entries that need optional programs.
mkdir data elsewhere
cd data

"$PYTHON" - <<'PYTHON'
import random

generator = random.Random(1)
genome = {name: "".join(generator.choices("ACGT", k=4000)) for name in ("chr1", "chr2")}
complement = str.maketrans("ACGT", "TGCA")
with open("ref.fa", "w") as reference, open("r1.fq", "w") as first, open("r2.fq", "w") as second:
    for name, bases in genome.items():
        print(f">{name}", *(bases[start : start + 80] for start in range(0, 4000, 80)), sep="\n", file=reference)
        sample = "".join(base.translate(complement) if index % 700 == 350 else base for index, base in enumerate(bases))
        for index in range(300):
            start = generator.randrange(3700)
            mates = sample[start : start + 100], sample[start + 200 : start + 300].translate(complement)[::-1]
            for file, mate in zip((first, second), mates):
                print(f"@{name}_{index}", mate, "+", "I" * 100, sep="\n", file=file)
PYTHON
gzip -nk r1.fq r2.fq
printf 'chr1\t100\t1200\nchr2\t2000\t3000\n' > targets.bed

if hash bwa samtools; then
  mkdir genome
  cp ref.fa genome
  bwa index genome/ref.fa
  samtools faidx genome/ref.fa
  bwa mem -R '@RG\tID:a\tSM:a' genome/ref.fa r1.fq r2.fq | samtools sort --no-PG -o a.bam
  samtools index a.bam
fi
if hash bwa samtools bcftools tabix; then
  bcftools mpileup --no-version -f genome/ref.fa a.bam | bcftools call --no-version -mv -Oz -o a.vcf.gz
  tabix a.vcf.gz
fi

# A sequencer's output directory.
mkdir -p run/{L001,L002,Logs,Thumbnails/L001}
cp r1.fq run/L001/s_R1.fq
cp r2.fq run/L001/s_R2.fq
head -n 40 r1.fq > run/L002/s_R1.fq
head -n 40 r2.fq > run/L002/s_R2.fq
echo lanes=2 > run/.settings
touch run/CopyComplete.txt run/RTAComplete.txt

# Distinct inodes with equal content, both above and below the size up to which an output is inline.
mkdir identical
seq 100000 | tee identical/large1 identical/large2 > identical/large3
echo control | tee identical/small1 > identical/small2
chmod +x identical/large3

# Two versions of one file with equal sizes.
mkdir -p versions/{v1,v2}
echo min_depth=10 > versions/v1/panel.conf
echo min_depth=30 > versions/v2/panel.conf
touch -d 2021-01-01 versions/v1/panel.conf
touch -d 2022-01-01 versions/v2/panel.conf

# Large files whose order by age is neither that of their names nor that of their sizes.
mkdir aged
seq 30000 > aged/a
seq 20000 > aged/b
seq 25000 > aged/c
touch -d 2020-02-01 aged/a
touch -d 2020-01-01 aged/b
touch -d 2020-03-01 aged/c

# Directories whose order by age is not that of their names or of their files.
mkdir -p runs/{a,b,c,empty}
echo run | tee runs/a/name runs/b/name > runs/c/name
touch -d 2023-02-01 runs/a
touch -d 2023-04-01 runs/b
touch -d 2023-01-01 runs/c
touch -d 2023-03-01 runs/empty

# Above the size from which a file is a reflink or a layer.
mkdir large
seq 800000 > large/numbers

mkdir names
for name in 'a b' ' leading' 'trailing ' -n '*' '[1]' '$(id)' "it's" 'a"b' 'a\b' a:b a,b '#1' '%s' '{x}' '~' ... \
  $'a\tb' $'a\nb' $'caf\xc3\xa9' $'cafe\xcc\x81' Sample sample .wh.sample "$(printf 'x%.0s' {1..255})"; do
  printf '%s\n' "$name" > "names/$name"
done

# A project directory that links to its reads instead of holding them.
mkdir -p links/batch1 ../elsewhere/batch2
echo first > links/batch1/s1.fq
echo second > ../elsewhere/s2.fq
echo third > ../elsewhere/batch2/s3.fq
ln -s batch1/s1.fq links/relative.fq
ln -s batch1 links/latest
ln -s "$(realpath ../elsewhere/s2.fq)" links/absolute.fq
ln -s "$(realpath ../elsewhere/batch2)" links/batch2

mkdir -p aliases/batch1
echo first > aliases/batch1/s1.fq
ln -s batch1 aliases/latest

mkdir -p tool/{bin,lib/counting,share}
echo 7 > tool/share/threshold
printf '#!/bin/bash\ncat "$(dirname "$(readlink -f "$0")")/../share/threshold"\n' > tool/bin/threshold
printf '#!/usr/bin/env python3\nimport helper\nprint(helper.VALUE)\n' > main.py
chmod +x tool/bin/threshold main.py
echo 'VALUE = 42' | tee helper.py > tool/lib/counting/__init__.py
echo 'package Counting; sub get_value { 42 } 1;' > tool/lib/Counting.pm

mkdir shards
seq 300 | split -l 1 -a 3 -d - shards/

if hash sqlite3; then
  sqlite3 genes.db "create table genes(name); insert into genes values ('BRCA1'), ('TP53')"
  cp genes.db wal.db
  sqlite3 wal.db 'pragma journal_mode=wal'
fi

tar --format=posix -cf ../data.tar -- *
