// Framing, rings and proofs, without sockets.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "transport/framing.hpp"
#include "transport/handshake.hpp"
#include "transport/mailbox.hpp"
#include "transport/ring.hpp"

namespace spikemux::test {
namespace {

Credentials credentials(Rank rank, Rank processes, std::string_view secret) {
  const ByteView bytes = text_bytes(secret);
  return Credentials({.rank = rank,
                      .machines = Machines::in_blocks({"a"}, processes),
                      .endpoints = {},
                      .secret = Bytes(bytes.begin(), bytes.end()),
                      .run = 9});
}

Bytes framed(Framer& framer, ByteView message) {
  const std::size_t half = message.size() / 2;
  Bytes frame;
  for (const ByteView part : framer.frame(std::array{message.first(half), message.subspan(half)})) {
    ByteWriter(frame).raw(part);
  }
  return frame;
}

RC_GTEST_PROP(Deframer, FindsMessagesHoweverTheStreamIsCut,
              (const std::vector<std::uint8_t>& sizes, bool has_key)) {
  const std::optional<LinkKey> key = has_key ? std::optional(LinkKey{1}) : std::nullopt;
  Framer framer(key);
  Bytes stream;
  std::vector<Bytes> messages;
  for (const MessageLength size : sizes) {
    ByteWriter(stream).raw(framed(framer, messages.emplace_back(pattern(size, messages.size()))));
  }
  Deframer deframer(key);
  Mailbox mailbox;
  const std::size_t longest_piece = *rc::gen::element<std::size_t>(1, 7, 600);
  for (ByteReader reader(stream); !reader.empty();) {
    const std::size_t size = 1 + mix(reader.rest().size()) % std::min(longest_piece, reader.rest().size());
    RC_ASSERT(deframer.feed(reader.raw(size), 3, mailbox));
  }
  RC_ASSERT(mailbox.messages[3] == messages);
}

TEST(Deframer, RefusesAnOversizedMessage) {
  for (const MessageLength length : {MessageLength{max_message_bytes + 1}, ~MessageLength{0}}) {
    Mailbox mailbox;
    EXPECT_FALSE(Deframer().feed(bytes_of(length), 0, mailbox));
    Deframer split;
    EXPECT_TRUE(split.feed(bytes_of(length).first(3), 0, mailbox));
    EXPECT_FALSE(split.feed(bytes_of(length).last(1), 0, mailbox) && split.feed(Bytes(1), 0, mailbox));
    EXPECT_TRUE(mailbox.messages.empty());
  }
}

/// Rank 0 frames three messages of one size for rank 1.
struct KeyedStream : testing::Test {
  KeyedStream() {
    Framer framer(zero.keys(HashPurpose::stream, call).sending);
    for (const Bytes& message : messages) frames.push_back(framed(framer, message));
  }

  /// What is delivered of a stream that must be found damaged.
  static std::vector<Bytes> delivered(const LinkKeys& keys, const std::vector<Bytes>& stream) {
    Deframer deframer(keys.receiving);
    Mailbox mailbox;
    for (const Bytes& frame : stream) deframer.feed(frame, 0, mailbox);
    EXPECT_TRUE(deframer.is_damaged());
    return mailbox.messages[0];
  }

  const Credentials zero = credentials(0, 2, "secret");
  const Credentials one = credentials(1, 2, "secret");
  const Hellos call{Side::dialler, zero.greet(1), one.greet(0)};
  const LinkKeys keys_of_one = one.keys(HashPurpose::stream, call.as_seen_by_peer());
  const std::vector<Bytes> messages = {pattern(40, 1), pattern(40, 2), pattern(40, 3)};
  const std::vector<Bytes> only_the_first = {messages[0]};
  std::vector<Bytes> frames;
};

TEST_F(KeyedStream, EndsAtOnceAtAnyChangedBit) {
  for (std::size_t bit = 0; bit < 8 * frames[1].size(); ++bit) {
    Bytes changed = frames[1];
    changed[bit / 8] ^= std::byte{1} << bit % 8;
    EXPECT_EQ(delivered(keys_of_one, {frames[0], changed}), only_the_first) << bit;
  }
}

TEST_F(KeyedStream, EndsAtARepeatedMovedOrMissingFrame) {
  EXPECT_EQ(delivered(keys_of_one, {frames[0], frames[0], frames[1]}), only_the_first);
  EXPECT_EQ(delivered(keys_of_one, {frames[0], frames[2], frames[1]}), only_the_first);
  EXPECT_EQ(delivered(keys_of_one, {frames[0], frames[2]}), only_the_first);
}

TEST_F(KeyedStream, EndsAtAnotherFramesBody) {
  Bytes spliced = frames[1];
  constexpr std::size_t header = sizeof(MessageLength) + sizeof(LengthTag);
  std::ranges::copy(ByteView(frames[0]).subspan(header), spliced.begin() + header);
  EXPECT_EQ(delivered(keys_of_one, {frames[0], spliced}), only_the_first);
}

TEST_F(KeyedStream, IsOfNoUseBackwardsOrOnAnotherConnection) {
  EXPECT_TRUE(delivered(zero.keys(HashPurpose::stream, call), frames).empty());
  EXPECT_TRUE(
      delivered(one.keys(HashPurpose::stream, {Side::acceptor, one.greet(0), call.ours}), frames).empty());
}

TEST_F(KeyedStream, HasKeysThatTheHandshakeDoesNotShow) {
  for (const HashPurpose sent : {HashPurpose::membership, HashPurpose::go_ahead}) {
    EXPECT_NE(zero.prove(sent, call), keys_of_one.receiving);
  }
}

struct SmallRing {
  alignas(line_bytes) std::array<std::byte, RingMemory::bytes_for(1024)> memory{};
  RingWriter writer{memory};
  RingReader reader{memory};

  std::size_t write(ByteView bytes) { return writer.write({&bytes, 1}); }
  bool read(Bytes& out) {
    const ByteView chunk = reader.peek().value();
    ByteWriter(out).raw(chunk);
    if (!chunk.empty()) reader.pop(chunk);
    return !chunk.empty();
  }
};

TEST(Ring, CarriesAStreamThatLooksLikeHeaders) {
  SmallRing ring;
  std::size_t total = 0;
  for (std::uint32_t turn = 0; turn < 200'000; ++turn) {  // the lap's count wraps several times
    // Every word announces a chunk for the lap that comes next, about.
    const std::vector<std::uint32_t> words(1 + mix(turn) % 70, std::uint32_t((total / 1024 + 1) << 20 | 8));
    const ByteView sent = std::as_bytes(std::span(words));
    ASSERT_EQ(ring.write(sent), sent.size());
    Bytes received;
    for (std::size_t before = 0; ring.read(received); before = received.size()) {
      total += (received.size() - before + 4 + 63) / 64 * 64;
    }
    ASSERT_TRUE(std::ranges::equal(received, sent)) << turn;
  }
}

TEST(Ring, AFullWriterLearnsWhenItCanGoOn) {
  SmallRing ring;
  const Bytes sent = pattern(50'000, 1);
  Bytes received;
  for (ByteView rest = sent; !(rest = rest.subspan(ring.write(rest))).empty();) {
    EXPECT_FALSE(ring.writer.can_resume());
    while (!ring.writer.can_resume()) ASSERT_TRUE(ring.read(received));
  }
  while (ring.read(received)) continue;
  EXPECT_EQ(received, sent);
  EXPECT_FALSE(ring.writer.can_resume());
}

TEST(Ring, AChunkPastItsEndIsRefused) {
  SmallRing ring;
  const std::uint32_t header = 1021;
  std::memcpy(ring.memory.data(), &header, sizeof header);
  EXPECT_FALSE(ring.reader.peek());
}

TEST(Credentials, AProofServesOneConnectionAndOneDirection) {
  const Credentials zero = credentials(0, 2, "secret");
  const Credentials one = credentials(1, 2, "secret");
  const LinkHello call = zero.greet(1);
  const LinkHello answer = one.greet(0);
  constexpr HashPurpose purpose = HashPurpose::membership;
  const Proof proof = zero.prove(purpose, {Side::dialler, call, answer});
  EXPECT_TRUE(one.verify(proof, purpose, {Side::acceptor, answer, call}));
  EXPECT_FALSE(one.verify(proof, HashPurpose::go_ahead, {Side::acceptor, answer, call}));
  EXPECT_FALSE(one.verify(proof, purpose, {Side::acceptor, one.greet(0), call}));
  EXPECT_FALSE(one.verify(proof, purpose, {Side::dialler, answer, call}));
  EXPECT_FALSE(zero.verify(proof, purpose, {Side::dialler, call, answer}));
  EXPECT_FALSE(credentials(1, 2, "secret2").verify(proof, purpose, {Side::acceptor, answer, call}));
}

TEST(Credentials, NameWhatDiffers) {
  const Credentials own = credentials(1, 3, "secret");
  const auto check = [&](const std::function<void(LinkHello&)>& change) {
    LinkHello hello = credentials(0, 3, "secret").greet(1);
    change(hello);
    return own.check(hello, std::nullopt);
  };
  EXPECT_EQ(check([](LinkHello&) {}), std::nullopt);
  EXPECT_EQ(check([](LinkHello& hello) { hello.magic[0] = 'x'; }), Mismatch::protocol);
  EXPECT_EQ(check([](LinkHello& hello) { ++hello.version; }), Mismatch::version);
  EXPECT_EQ(check([](LinkHello& hello) { ++hello.run; }), Mismatch::run);
  EXPECT_EQ(check([](LinkHello& hello) { ++hello.processes; }), Mismatch::run);
  EXPECT_EQ(check([](LinkHello& hello) { hello.generation = ++hello.processes; }), Mismatch::generation);
  EXPECT_EQ(check([](LinkHello& hello) { hello.from = 1; }), Mismatch::rank);
  EXPECT_EQ(check([](LinkHello& hello) { hello.from = 3; }), Mismatch::rank);
  EXPECT_EQ(check([](LinkHello& hello) { hello.to = 2; }), Mismatch::rank);
}

}  // namespace
}  // namespace spikemux::test
