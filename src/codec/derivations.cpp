#include "codec/derivations.h"

#include "codec/column_coder.h"

namespace callcap::codec {
namespace {

// Calls `visit` with each byte that the format holds. The sizes precede the bytes that they count.
void visit_key_bytes(auto& key, const auto& visit) {
  for (auto* size : {&key.cipher_key_size, &key.tag_size, &key.mki_size}) visit(*size);
  if (!key.is_valid()) return;
  std::for_each_n(key.mki.begin(), key.mki_size, visit);
  std::for_each_n(key.key_and_salt.begin(), key.cipher_key_size + key.get_salt_size(), visit);
}

class DerivationWriter {
 public:
  DerivationWriter(DecodingBudget& budget, BitWriter& writer) : budget_(budget), writer_(writer) {}

  void write_list(const auto& elements) {
    write_count(elements.size(), DecodingBudget::kKeyOrGroupCost);
    for (const auto& element : elements) write_element(element);
  }

 private:
  void write_count(size_t count, uint64_t element_cost) {
    writer_.write_number(count);
    budget_.charge_cost(count * element_cost);
  }

  void write_payload_indexes(ColumnView indexes) {
    write_count(indexes.size(), DecodingBudget::kPayloadCost);
    write_difference_column(indexes, writer_);
  }

  void write_element(const CopyGroup& group) {
    writer_.write_bits(group.source_mask, 8);
    writer_.write_bits(group.target_mask, 8);
    write_difference_column(group.values, writer_);
    write_payload_indexes(group.payload_indexes);
    write_difference_column(group.source_offsets, writer_);
  }

  void write_element(const SrtpKey& key) {
    visit_key_bytes(key, [&](uint8_t byte) { writer_.write_bits(byte, 8); });
  }

  void write_element(const EncryptedGroup& group) {
    writer_.write_number(group.key_index);
    writer_.write_bits(group.ssrc, 32);
    write_payload_indexes(group.payload_indexes);
    write_column(group.flags, writer_);
    write_difference_column(group.extended_sequence_numbers, writer_);
    write_difference_column(group.timestamps, writer_);
  }

  DecodingBudget& budget_;
  BitWriter& writer_;
};

class DerivationReader {
 public:
  DerivationReader(size_t payload_count, DecodingBudget& budget, BitReader& reader)
      : payload_count_(payload_count), budget_(budget), reader_(reader) {}

  void read_list(auto& elements) {
    elements.resize(read_count(DecodingBudget::kKeyOrGroupCost));
    for (auto& element : elements) read_element(element);
  }

 private:
  size_t read_count(uint64_t element_cost) {
    const size_t count = reader_.read_number();
    if (!budget_.charge_cost(count * element_cost)) reader_.set_failed();
    return reader_.has_failed() ? 0 : count;
  }

  std::vector<uint32_t> read_differences(size_t count) {
    std::vector<uint32_t> values(count);
    read_difference_column(values, reader_);
    return values;
  }

  std::vector<uint32_t> read_payload_indexes() {
    std::vector<uint32_t> indexes = read_differences(read_count(DecodingBudget::kPayloadCost));
    if (indexes.empty() || std::ranges::max(indexes) >= payload_count_) reader_.set_failed();
    return indexes;
  }

  void read_element(CopyGroup& group) {
    group.source_mask = reader_.read_bits(8);
    group.target_mask = reader_.read_bits(8);
    read_difference_column(group.values, reader_);
    group.payload_indexes = read_payload_indexes();
    group.source_offsets = read_differences(group.payload_indexes.size());
  }

  void read_element(SrtpKey& key) {
    visit_key_bytes(key, [&](uint8_t& byte) { byte = reader_.read_bits(8); });
    if (!key.is_valid()) reader_.set_failed();
    ++key_count_;
  }

  void read_element(EncryptedGroup& group) {
    group.key_index = reader_.read_number();
    if (group.key_index >= key_count_) reader_.set_failed();
    group.ssrc = reader_.read_bits(32);
    group.payload_indexes = read_payload_indexes();
    const size_t count = group.payload_indexes.size();
    group.flags.resize(count);
    read_column(group.flags, reader_);
    group.extended_sequence_numbers = read_differences(count);
    group.timestamps = read_differences(count);
  }

  size_t payload_count_;
  size_t key_count_ = 0;
  DecodingBudget& budget_;
  BitReader& reader_;
};

}  // namespace

void write_derivations(const Derivations& derivations, DecodingBudget& budget, BitWriter& writer) {
  DerivationWriter list_writer(budget, writer);
  list_writer.write_list(derivations.copy_groups);
  list_writer.write_list(derivations.keys);
  list_writer.write_list(derivations.encrypted_groups);
}

std::optional<Derivations> read_derivations(size_t payload_count, DecodingBudget& budget, BitReader& reader) {
  Derivations derivations;
  DerivationReader list_reader(payload_count, budget, reader);
  list_reader.read_list(derivations.copy_groups);
  list_reader.read_list(derivations.keys);
  list_reader.read_list(derivations.encrypted_groups);
  if (reader.has_failed()) return std::nullopt;
  return derivations;
}

}  // namespace callcap::codec
