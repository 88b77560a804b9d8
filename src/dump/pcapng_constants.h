#pragma once

#include <cstdint>

// Block types and option codes of draft-ietf-opsawg-pcapng.
namespace callcap::pcapng {

inline constexpr uint32_t kSectionHeaderBlock = 0x0a0d0d0a;
inline constexpr uint32_t kInterfaceDescriptionBlock = 1;
inline constexpr uint32_t kObsoletePacketBlock = 2;
inline constexpr uint32_t kSimplePacketBlock = 3;
inline constexpr uint32_t kEnhancedPacketBlock = 6;
inline constexpr uint32_t kByteOrderMagic = 0x1a2b3c4d;

inline constexpr uint16_t kEndOfOptions = 0;
inline constexpr uint16_t kCommentOption = 1;
inline constexpr uint16_t kInterfaceNameOption = 2;
inline constexpr uint16_t kPacketFlagsOption = 2;
inline constexpr uint16_t kApplicationOption = 4;
inline constexpr uint16_t kTimeResolutionOption = 9;
inline constexpr uint16_t kTimeOffsetOption = 14;

}  // namespace callcap::pcapng
