// Fits the entropy tables of the text dictionaries to generated calls and to the recordings that are its
// arguments, and prints each dictionary's header. The tables hold frequencies, and no string of their input.

#include <absl/strings/escaping.h>
#include <fmt/core.h>
#include <zdict.h>

#include <map>

#include "codec/block_format.h"
#include "codec/frame_normalizer.h"
#include "codec/packet_matcher.h"
#include "codec/text_dictionary.h"
#include "corpus.h"

namespace callcap::codec {
namespace {

struct Examples {
  Bytes concatenation;
  std::vector<size_t> sizes;
};

void add_examples(const Corpus& corpus, std::map<TextDictionaryId, Examples>& examples) {
  for (const std::vector<Fragment>& group : corpus.groups) {
    Bytes content = encode_metadata(group);
    for (const DistinctPayload& payload : match_packets(group).payloads) {
      if (payload.section != Section::kText) continue;
      content.insert(content.end(), payload.bytes.begin(), payload.bytes.end());
      normalize_frame(MutableByteView(content).last(payload.bytes.size()));
    }
    auto& [concatenation, sizes] = examples[select_text_dictionary(content)];
    concatenation.insert(concatenation.end(), content.begin(), content.end());
    sizes.push_back(content.size());
  }
}

void fit_tables(std::span<char*> recording_paths) {
  std::map<TextDictionaryId, Examples> examples_by_id;
  add_examples(generate_corpus(R"({"concurrent_calls": 100, "duration_seconds": 30, "seed": 1})"),
               examples_by_id);
  for (const char* path : recording_paths) add_examples(load_recording(path), examples_by_id);
  for (const auto& [id, examples] : examples_by_id) {
    const std::string text = get_dictionary_text(id);
    std::string dictionary(text.size() + 1024, 0);
    const size_t size = ZDICT_finalizeDictionary(
        dictionary.data(), dictionary.size(), text.data(), text.size(), examples.concatenation.data(),
        examples.sizes.data(), examples.sizes.size(), {.dictID = id});
    CALLCAP_CHECK(!ZDICT_isError(size));
    fmt::print("{} examples: {}\n", examples.sizes.size(),
               absl::BytesToHexString(dictionary.substr(0, size - text.size())));
  }
}

}  // namespace
}  // namespace callcap::codec

int main(int argument_count, char** arguments) {
  callcap::codec::fit_tables(std::span(arguments, argument_count).subspan(1));
}
