#include "api/token_store.h"

#include "unit/api/api_fixture.h"

namespace callcap::test {
namespace {

// Completes another creation of the same name between the first one's check and its write.
class RacingCatalog : public MemoryCatalog {
 public:
  using MemoryCatalog::MemoryCatalog;

  Task<Status> put_entry(CatalogEntry entry) override {
    if (!std::exchange(has_raced_, true)) {
      CatalogEntry other = entry;
      other.key += "other";
      CO_RETURN_IF_ERROR(co_await MemoryCatalog::put_entry(other));
    }
    co_return co_await MemoryCatalog::put_entry(entry);
  }

 private:
  bool has_raced_ = false;
};

TEST_F(ApiTest, ConcurrentCreationsLeaveOneTokenOfAName) {
  RacingCatalog catalog(index.scheduler);
  TokenStore tokens(catalog, "");
  pb::Token token;
  token.set_name("ana");
  token.set_created_at(kNow);
  EXPECT_FALSE(submit_task(loop, tokens.create_token(token)).get().ok());
  EXPECT_EQ(
      std::ranges::count(submit_task(loop, tokens.list_tokens()).get().value(), 0, &pb::Token::revoked_at),
      1);
}

}  // namespace
}  // namespace callcap::test
