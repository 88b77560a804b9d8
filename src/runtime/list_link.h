#pragma once

#include <utility>

namespace callcap {

// An element or the head of a circular, doubly linked list that allocates nothing. Elements derive from it,
// and leave their list when they are destroyed.
class ListLink {
 public:
  ListLink() = default;
  // Takes the position of `other`.
  ListLink(ListLink&& other) noexcept {
    link_before(other);
    other.unlink_element();
  }
  ~ListLink() { unlink_element(); }

  bool is_linked() const { return next_ != this; }
  ListLink& get_next() const { return *next_; }
  ListLink& get_previous() const { return *previous_; }

  // Requires !is_linked(). Before the head is the end of a list.
  void link_before(ListLink& next) {
    next_ = &next;
    previous_ = std::exchange(next.previous_, this);
    previous_->next_ = this;
  }
  void unlink_element() {
    next_->previous_ = previous_;
    previous_->next_ = next_;
    next_ = previous_ = this;
  }

 private:
  ListLink* next_ = this;
  ListLink* previous_ = this;
};

}  // namespace callcap
