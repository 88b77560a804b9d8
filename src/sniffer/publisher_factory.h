#pragma once

#include <functional>

#include "index/publisher.h"

namespace callcap {

// Creates the publisher of one capture log.
using PublisherFactory = std::function<std::unique_ptr<Publisher>(NodeContext&)>;

}  // namespace callcap
