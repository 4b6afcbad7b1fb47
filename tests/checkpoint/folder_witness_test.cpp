// A witness in a real folder. tests/simulation/folder_witness has the faults of a file server.
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include "base/reading.hpp"
#include "checkpoint/scratch.hpp"
#include "spikemux/witness.hpp"

namespace spikemux::test {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

Bytes number(std::uint64_t value) { return {bytes_of(value).begin(), bytes_of(value).end()}; }

class FolderWitness : public testing::Test {
 protected:
  std::unique_ptr<Witness> open(std::uint64_t key = 0xab) {
    return open_folder_witness(scratch_.path(), key);
  }

  Scratch scratch_;
  Path record_ = scratch_.path() / "spikemux-witness-00000000000000ab";
  std::unique_ptr<Witness> witness_ = open();
};

TEST_F(FolderWitness, SwapsOnlyFromThePresentVersion) {
  EXPECT_FALSE(witness_->read());
  EXPECT_THAT(names_in(scratch_.path()), testing::IsEmpty());
  const auto first = witness_->swap({}, number(1));
  ASSERT_TRUE(first);
  EXPECT_FALSE(open()->swap({}, number(2)));
  const auto second = open()->swap(first, number(3));
  ASSERT_TRUE(second);
  EXPECT_FALSE(witness_->swap(first, number(4)));
  EXPECT_FALSE(witness_->swap("12345", number(5)));
  EXPECT_EQ(witness_->read().value().version, second);
  EXPECT_EQ(witness_->read().value().content, number(3));
  EXPECT_THAT(names_in(scratch_.path()), testing::ElementsAre(record_.filename()));
}

TEST_F(FolderWitness, KeepsRunsApart) {
  const auto version = witness_->swap({}, number(1));
  EXPECT_FALSE(open(2)->read());
  EXPECT_FALSE(open(2)->swap(version, number(2)));
  EXPECT_TRUE(open(2)->swap({}, number(3)));
  EXPECT_EQ(witness_->read().value().content, number(1));
}

TEST_F(FolderWitness, DoesNotBringBackWhatIsMissing) {
  const auto version = witness_->swap({}, number(1));
  remove_all(record_);
  EXPECT_FALSE(witness_->swap(version, number(2)));
  EXPECT_FALSE(witness_->read());
  ASSERT_TRUE(remove(scratch_.path()));
  const auto is_away = ThrowsMessage<WitnessAway>(
      testing::AllOf(HasSubstr(scratch_.path().string()), HasSubstr("No such file or directory")));
  EXPECT_FALSE(witness_->read());
  EXPECT_THAT([&] { witness_->swap({}, number(3)); }, is_away);
  EXPECT_FALSE(witness_->swap(version, number(4)));
  EXPECT_FALSE(exists(scratch_.path()));
}

TEST_F(FolderWitness, GoesOnFromALostContent) {
  const std::string version = witness_->swap({}, number(1)).value();
  ASSERT_TRUE(remove(record_ / version / version));
  EXPECT_EQ(witness_->read().value().version, version);
  EXPECT_THAT(witness_->read().value().content, testing::IsEmpty());
  EXPECT_TRUE(witness_->swap(version, number(2)));
  EXPECT_EQ(witness_->read().value().content, number(2));
}

TEST_F(FolderWitness, PassesOverABackupThatWasCopiedIntoIt) {
  const Scratch backup;
  const auto first = witness_->swap({}, number(1));
  copy(record_, backup.path(), std::filesystem::copy_options::recursive);
  ASSERT_TRUE(witness_->swap(first, number(2)));
  copy(backup.path(), record_, std::filesystem::copy_options::recursive);
  std::ofstream(record_ / "notes.txt") << "the user's";
  EXPECT_FALSE(open()->swap(first, number(3)));
  EXPECT_EQ(witness_->read().value().content, number(2));
}

TEST_F(FolderWitness, PassesOverABackupOfARecordThatItHasReplaced) {
  const Scratch backup;
  std::optional<std::string> version;
  for (int swaps = 0; swaps < 5; ++swaps) version = witness_->swap(version, number(1));
  copy(record_, backup.path(), std::filesystem::copy_options::recursive);
  remove_all(record_);
  version = witness_->swap({}, number(2));
  copy(backup.path(), record_, std::filesystem::copy_options::recursive);
  EXPECT_EQ(witness_->read().value().content, number(2));
  EXPECT_TRUE(witness_->swap(version, number(3)));
}

/// Adds 1 to the record, that many times.
void count_up(Witness& witness, int times) {
  while (times > 0) {
    const auto entry = witness.read();
    const auto count = entry ? ByteReader(entry->content).get<std::uint64_t>() : 0;
    if (witness.swap(entry ? std::optional(entry->version) : std::nullopt, number(count + 1))) --times;
  }
}

TEST_F(FolderWitness, LosesNoSwapOfRacingProcesses) {
  std::array<pid_t, 4> children{};
  for (pid_t& child : children) {
    child = fork();
    ASSERT_GE(child, 0);
    if (child > 0) continue;
    [&]() noexcept { count_up(*witness_, 20); }();
    _exit(0);
  }
  for (const pid_t child : children) {
    int status = -1;
    waitpid(child, &status, 0);
    EXPECT_EQ(status, 0);
  }
  EXPECT_EQ(witness_->read().value().content, number(80));
}

}  // namespace
}  // namespace spikemux::test
