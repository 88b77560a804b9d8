#pragma once

#include "base/address.h"

namespace callcap {

// Where a KeyServer listens, and the name in its certificate.
struct KeyServerAddress {
  std::string name;
  Endpoint endpoint;
};

}  // namespace callcap
