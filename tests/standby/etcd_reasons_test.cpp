#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "origin/failover/host/etcd.h"

namespace mixcast::standby {
namespace {

using testing::HasSubstr;

std::string reason(int status, const std::string& body) { return Etcd::read_answer({status, body}).error(); }

TEST(EtcdReasons, ARefusalByTheGatewayIsShownWithItsRemedy) {
  EXPECT_THAT(reason(400, "CommonName of client will be ignored\n"),
              HasSubstr("will be ignored; give --etcd-cert a certificate without a common name"));
  EXPECT_THAT(reason(404, "404 page not found\n"), HasSubstr("enable-grpc-gateway: true"));
  EXPECT_THAT(reason(503, R"({"message":"connection closed","code":14})"), HasSubstr("clientAuth"));
}

TEST(EtcdReasons, OtherFailuresGetNoRemedy) {
  EXPECT_EQ(reason(503, R"({"message":"etcdserver: no leader"})"), "etcdserver: no leader");
  EXPECT_EQ(reason(502, "<html>Bad Gateway</html>"), "HTTP status 502");
}

}  // namespace
}  // namespace mixcast::standby
