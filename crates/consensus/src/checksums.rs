//! Tables whose rows have checksums.
//!
//! redb verifies no page that it reads, and gives a damaged page a new checksum when it rewrites it. The checksums
//! here are in a second table with the same keys, so a damaged key is detected too.

use anyhow::bail;
use redb::{
    AccessGuard, Key, Range, ReadTransaction, ReadableTable, Table, TableDefinition, TableHandle, WriteTransaction,
};
use std::ops::RangeBounds;

pub(crate) type RowTable<'a, K> = TableDefinition<'a, K, &'static [u8]>;
type ChecksumTable<'a, K> = TableDefinition<'a, K, u32>;
type Row<K, V = &'static [u8]> = (AccessGuard<'static, K>, AccessGuard<'static, V>);

fn format_checksum_table_name(table: impl TableHandle) -> String {
    format!("{}_checksums", table.name())
}

fn compute_checksum(value: &[u8]) -> u32 {
    let mut crc = flate2::Crc::new();
    crc.update(value);
    crc.sum()
}

/// Changes rows together with their checksums.
pub(crate) struct TableWriter<'a, K: Key + 'static> {
    rows: Table<'a, K, &'static [u8]>,
    checksums: Table<'a, K, u32>,
}

impl<'a, K: Key + 'static> TableWriter<'a, K> {
    /// Creates `table` if it is missing.
    pub(crate) fn open(transaction: &'a WriteTransaction, table: RowTable<K>) -> anyhow::Result<Self> {
        let checksums = transaction.open_table(ChecksumTable::new(&format_checksum_table_name(table)))?;
        Ok(Self { rows: transaction.open_table(table)?, checksums })
    }

    pub(crate) fn insert_row(&mut self, key: K::SelfType<'_>, value: &[u8]) -> anyhow::Result<()> {
        self.rows.insert(&key, value)?;
        self.checksums.insert(&key, compute_checksum(value))?;
        Ok(())
    }

    pub(crate) fn remove_row(&mut self, key: K::SelfType<'_>) -> anyhow::Result<()> {
        self.rows.remove(&key)?;
        self.checksums.remove(&key)?;
        Ok(())
    }

    /// Converts a table of database formats 1 to 6.
    pub(crate) fn add_checksums(mut self) -> anyhow::Result<()> {
        for row in self.rows.iter()? {
            let (key, value) = row?;
            self.checksums.insert(key.value(), compute_checksum(value.value()))?;
        }
        Ok(())
    }
}

pub(crate) fn delete_table<K: Key + 'static>(transaction: &WriteTransaction, table: RowTable<K>) -> anyhow::Result<()> {
    transaction.delete_table(table)?;
    transaction.delete_table(ChecksumTable::<K>::new(&format_checksum_table_name(table)))?;
    Ok(())
}

/// Renames `source` to `target`, whose rows are deleted. A missing `source` is empty.
pub(crate) fn replace_table<K: Key + 'static>(
    transaction: &WriteTransaction,
    source: RowTable<K>,
    target: RowTable<K>,
) -> anyhow::Result<()> {
    TableWriter::open(transaction, source)?;
    delete_table(transaction, target)?;
    transaction.rename_table(source, target)?;
    let names = [source, target].map(format_checksum_table_name);
    let [source, target] = names.each_ref().map(|name| ChecksumTable::<K>::new(name));
    Ok(transaction.rename_table(source, target)?)
}

/// Yields each row after verifying it.
pub(crate) struct VerifiedRows<K: Key + 'static> {
    rows: Range<'static, K, &'static [u8]>,
    checksums: Range<'static, K, u32>,
}

pub(crate) fn read_rows<'a, K: Key + 'static>(
    transaction: &ReadTransaction,
    table: RowTable<K>,
    keys: impl RangeBounds<K::SelfType<'a>> + Clone,
) -> anyhow::Result<VerifiedRows<K>> {
    let checksums = transaction.open_table(ChecksumTable::<K>::new(&format_checksum_table_name(table)))?;
    Ok(VerifiedRows { rows: transaction.open_table(table)?.range(keys.clone())?, checksums: checksums.range(keys)? })
}

impl<K: Key + 'static> Iterator for VerifiedRows<K> {
    type Item = anyhow::Result<Row<K>>;

    fn next(&mut self) -> Option<Self::Item> {
        verify_row(self.rows.next(), self.checksums.next()).transpose()
    }
}

impl<K: Key + 'static> DoubleEndedIterator for VerifiedRows<K> {
    fn next_back(&mut self) -> Option<Self::Item> {
        verify_row(self.rows.next_back(), self.checksums.next_back()).transpose()
    }
}

fn verify_row<K: Key + 'static>(
    row: Option<redb::Result<Row<K>>>,
    checksum: Option<redb::Result<Row<K, u32>>>,
) -> anyhow::Result<Option<Row<K>>> {
    match (row.transpose()?, checksum.transpose()?) {
        (None, None) => Ok(None),
        (Some((key, value)), Some((expected_key, checksum)))
            if K::as_bytes(&key.value()).as_ref() == K::as_bytes(&expected_key.value()).as_ref()
                && compute_checksum(value.value()) == checksum.value() =>
        {
            Ok(Some((key, value)))
        }
        (Some((key, _)), _) | (_, Some((key, _))) => bail!("record {:?} does not match its checksum", key.value()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use redb::ReadableDatabase;

    #[test]
    fn changed_value_and_changed_key_are_errors() {
        const TABLE: RowTable<&str> = RowTable::new("table");
        let store = redb::Builder::new().create_with_backend(redb::backends::InMemoryBackend::new()).unwrap();
        let transaction = store.begin_write().unwrap();
        let mut writer = TableWriter::open(&transaction, TABLE).unwrap();
        ["a", "b", "c"].into_iter().for_each(|key| writer.insert_row(key, b"value").unwrap());
        writer.rows.insert("b", &b"other"[..]).unwrap();
        writer.rows.remove("c").unwrap();
        writer.rows.insert("d", &b"value"[..]).unwrap();
        drop(writer);
        transaction.commit().unwrap();
        for (key, expected) in
            [("a", Some(true)), ("b", Some(false)), ("c", Some(false)), ("d", Some(false)), ("e", None)]
        {
            let row = read_rows(&store.begin_read().unwrap(), TABLE, key..=key).unwrap().next();
            assert_eq!(row.map(|row| row.is_ok()), expected, "key is {key}");
        }
    }
}
