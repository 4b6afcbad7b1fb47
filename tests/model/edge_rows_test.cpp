#include "simulator/model/edge_rows.hpp"

#include "model/loading.hpp"

namespace spikemux::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::vector<double> weights_in(const Path& file, std::optional<ByteRange> part = {}) {
  std::vector<double> weights;
  read_binary_rows(file, part, [&](const EdgeRow& row) { weights.push_back(row.weight); });
  return weights;
}

std::string content_of(const Path& file) {
  std::ostringstream content;
  content << std::ifstream(file, std::ios::binary).rdbuf();
  return content.str();
}

TEST(BinaryRows, ComeBackByTableOrAllTogether) {
  const test::Scratch folder;
  const Path file = folder.path() / "e.rows";
  BinaryRowWriter writer(file);
  std::vector<double> all;
  for (const std::size_t rows : {2, 0, 4096, 9000}) {
    std::vector<double> weights;
    while (weights.size() < rows)
      writer.add({1, 2, weights.emplace_back(0.1 * all.size() + weights.size()), 1});
    EXPECT_EQ(weights_in(file, writer.end_table()), weights);
    all.insert(all.end(), weights.begin(), weights.end());
  }
  EXPECT_EQ(weights_in(file), all);
}

TEST(BinaryRows, HaveTheDocumentedLayout) {
  const test::Scratch folder;
  const Path file = folder.path() / "e.rows";
  BinaryRowWriter writer(file);
  writer.add({3, 4, -2.5, 1.45});
  writer.end_table();

  Bytes expected;
  ByteWriter out(expected);
  out.raw(text_bytes({"\0SPXROWS\1\0\0\0\0\0\0\0", 16}));
  out.put(std::uint64_t{1});
  out.put(std::array<std::uint32_t, 2>{3, 4});
  out.put(std::array{-2.5, 1.45});
  const Digest first = checksum(ByteView(expected).subspan(24), checksum(ByteView(expected).first(16)));
  out.put(std::array<std::uint64_t, 3>{first, 0, checksum({}, first)});
  EXPECT_TRUE(std::ranges::equal(text_bytes(content_of(file)), expected));
}

TEST(BinaryRows, AreRefusedIfAnyByteIsChangedOrCutOff) {
  const test::Scratch folder;
  const Path file = folder.path() / "e.rows";
  BinaryRowWriter writer(file);
  writer.add({3, 4, -2.5, 1.45});
  writer.end_table();
  const std::string whole = content_of(file);
  for (std::size_t at = 1; at < whole.size(); ++at) {
    std::string changed = whole;
    changed[at] ^= 1;
    for (const std::string& content : {changed, whole.substr(0, at)})
      EXPECT_THAT(refusal_of([&] { weights_in(write_file(file, content)); }),
                  HasSubstr("e.rows, before byte"));
  }
}

TEST(BinaryRows, KeepWhatAnotherReaderFoundInAText) {
  const test::Scratch original, copy;
  write_file(original.path() / "e.csv", "no text that today's grammar takes");
  const std::string projection = "[[projection]]\nrule = 'from_file'\nfile = 'e.csv'\n";
  const Path file = write_file(original.path() / "m.toml",
                               two_populations + projection + "part = { offset = 7, bytes = 2 }\n" +
                                   projection + projection + "part = { offset = 5, bytes = 1e1 }\n");
  const ModelOverrides overrides = {
      .read_edge_text = [](const Path&, std::optional<ByteRange> part, const TakeRow& take) {
        take({1, 2, part ? static_cast<double>(part->first + part->size) : -1, 1});
      }};
  EXPECT_THAT(copy_model(file, overrides, copy.path()),
              ElementsAre("edges_0.rows", "edges_1.rows", "model.toml"));
  EXPECT_THAT(weights_in(copy.path() / "edges_0.rows"), ElementsAre(9, 15));
  EXPECT_EQ(load_model(copy.path() / "model.toml").digest, load_model(file, overrides).digest);
}

}  // namespace
}  // namespace spikemux::sim
