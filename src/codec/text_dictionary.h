#pragma once

#include <string>

#include "base/bytes.h"

// The zstd dictionaries of the text section, which are part of the block format. They hold only protocol
// syntax and product names, and nothing from a call.
namespace callcap::codec {

// From block format 3, a frame names one of these dictionaries by its ID. Their entropy tables make a small
// section a tenth shorter, and halve the time to compress it.
enum TextDictionaryId : uint8_t { kVersion1DictionaryId, kMediaDictionaryId, kSignalingDictionaryId };

// Returns one of the dictionaries of block format 3.
TextDictionaryId select_text_dictionary(ByteView content);
// The strings of a dictionary, without its header.
std::string get_dictionary_text(TextDictionaryId id);
std::string make_text_dictionary(TextDictionaryId id);

}  // namespace callcap::codec
